#pragma once

#include <span>
#include <string>
#include <vector>

#include "bench/report/run_report.h"

namespace tierq::report {

enum class Scale : std::uint8_t {
  kCount,
  kBytes,
  kMilliseconds,     // Logarithmic if the values span more than a factor of 20.
  kStackedFraction,  // Areas on top of each other, from 0 to 100%.
};

struct Line {
  std::string label;
  Series values;  // A line without values is left out.
  std::string color;
  bool dashed = false;
};

struct Chart {
  std::string title;
  Scale scale = Scale::kCount;
  std::vector<Line> lines;
  std::vector<history::Interval> broken_windows;
  int height = 200;  // Of the plot area, in pixels.
};

// Returns an HTML figure with an inline SVG plot over time, or an empty string if no line has data. Each value covers
// one `step`. An infinite value is drawn as a cross at the top edge.
std::string render_chart(Chart chart, Duration step, std::span<const FaultMark> faults);

// Returns a figure with one row for each broken promise and each fault, or an empty string if there is none. Its fault
// numbers are those of the charts.
std::string render_timeline(Duration duration, std::span<const check::Verdict> promises,
                            std::span<const FaultMark> faults);

}  // namespace tierq::report
