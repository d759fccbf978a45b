#include "bench/report/chart.h"

#include <absl/strings/str_replace.h>
#include <fmt/format.h>

#include <cmath>
#include <set>

#include "bench/report/format.h"

namespace tierq::report {
namespace {

// Horizontal positions are percentages and vertical ones are pixels, so text has the same size on every screen.
constexpr double kMaxLinearRange = 20;
constexpr int kTimeAxisHeight = 22;
constexpr int kFaultLaneHeight = 13;
constexpr int kTimelineRowHeight = 26;
constexpr double kMaxMajorTickCount = 4;

// The width of a digit in a plot on a 360 px screen, with spacing.
constexpr double kPercentPerDigit = 3.3;

// The smallest of 1, 2 or 5 times a power of ten that is at least `value`.
double round_up_step(double value) {
  const double power = std::pow(10, std::floor(std::log10(value)));
  for (const double factor : {1, 2, 5}) {
    if (factor * power >= value) return factor * power;
  }
  return 10 * power;
}

struct ValueAxis {
  bool logarithmic = false;
  std::vector<double> ticks;

  [[nodiscard]] double get_fraction(double value) const {
    value = std::clamp(value, ticks.front(), ticks.back());
    return logarithmic ? std::log(value / ticks.front()) / std::log(ticks.back() / ticks.front())
                       : value / ticks.back();
  }
};

ValueAxis choose_value_axis(const Chart& chart) {
  if (chart.scale == Scale::kStackedFraction) return {.ticks = {0, 0.25, 0.5, 0.75, 1}};
  double minimum = HUGE_VAL;
  double maximum = 0;
  for (const Line& line : chart.lines) {
    for (const double value : line.values) {
      if (!std::isfinite(value) || value <= 0) continue;
      minimum = std::min(minimum, value);
      maximum = std::max(maximum, value);
    }
  }
  ValueAxis axis{.logarithmic = chart.scale == Scale::kMilliseconds && maximum > kMaxLinearRange * minimum};
  if (axis.logarithmic) {
    axis.ticks = {std::pow(10, std::floor(std::log10(minimum)))};
    while (axis.ticks.back() < maximum) axis.ticks.push_back(10 * axis.ticks.back());
  } else {
    const double step = round_up_step(std::max(maximum, 1.0) / 5);
    axis.ticks = {0, step};
    while (axis.ticks.back() < 1.02 * maximum) axis.ticks.push_back(axis.ticks.back() + step);
  }
  return axis;
}

std::string format_tick(Scale scale, double value) {
  if (scale == Scale::kStackedFraction) return fmt::format("{:g}%", 100 * value);
  if (scale == Scale::kMilliseconds)
    return value >= 1000 ? fmt::format("{:g} s", value / 1000) : fmt::format("{:g} ms", value);
  if (scale == Scale::kBytes) return absl::StrReplaceAll(format_bytes(value), {{".00 ", " "}, {".0 ", " "}});
  if (value >= 1e6) return fmt::format("{:g}M", value / 1e6);
  return value >= 1e3 ? fmt::format("{:g}k", value / 1e3) : fmt::format("{:g}", value);
}

class TimeAxis {
 public:
  explicit TimeAxis(Duration end) : end_seconds_(to_seconds(end)) {}

  [[nodiscard]] double get_x(Duration time) const {
    return 100 * std::clamp(to_seconds(time) / end_seconds_, 0.0, 1.0);
  }

  // A narrow figure hides the minor ticks.
  [[nodiscard]] std::string render_ticks(int y) const {
    std::string svg;
    const double interval = round_up_step(end_seconds_ / kMaxMajorTickCount) / 2;
    for (int index = 0; index * interval <= end_seconds_; ++index) {
      svg += fmt::format(R"(<g class="{0}"><line class="axis" x1="{1:.2f}%" x2="{1:.2f}%" y1="{2}" y2="{3}"/>)"
                         R"(<text x="{1:.2f}%" y="{4}" text-anchor="middle">{5:g} s</text></g>)",
                         index % 2 == 0 ? "major" : "minor", 100 * index * interval / end_seconds_, y, y + 4, y + 17,
                         index * interval);
    }
    return svg;
  }

  // An instant is wide enough to be seen.
  [[nodiscard]] std::string render_band(std::string_view style, history::Interval interval, int y, int height) const {
    constexpr double kMinWidth = 0.4;
    return fmt::format(R"(<rect class="{}" x="{:.2f}%" y="{}" width="{:.2f}%" height="{}"/>)", style,
                       get_x(interval.begin), y, std::max(kMinWidth, get_x(interval.end) - get_x(interval.begin)),
                       height);
  }

 private:
  double end_seconds_;
};

// Gives each fault's number the lowest lane above the plot in which it touches no other number.
std::vector<int> assign_lanes(const TimeAxis& time_axis, std::span<const FaultMark> faults) {
  const double width = kPercentPerDigit * static_cast<double>(std::to_string(faults.size()).size());
  std::vector<int> lanes;
  for (const FaultMark& fault : faults) {
    std::set<int> occupied;
    for (std::size_t index = 0; index < lanes.size(); ++index) {
      const double distance = time_axis.get_x(fault.interval.begin) - time_axis.get_x(faults[index].interval.begin);
      if (std::abs(distance) < width) occupied.insert(lanes[index]);
    }
    int lane = 0;
    while (occupied.contains(lane)) ++lane;
    lanes.push_back(lane);
  }
  return lanes;
}

std::size_t count_steps(const Chart& chart) {
  std::size_t count = 0;
  for (const Line& line : chart.lines) count = std::max(count, line.values.size());
  return count;
}

// The top of the plot area is at y = 0.
class Plot {
 public:
  Plot(const Chart& chart, Duration step)
      : chart_(chart),
        axis_(choose_value_axis(chart)),
        step_count_(count_steps(chart)),
        time_axis_(step * static_cast<std::int64_t>(step_count_)) {}

  [[nodiscard]] const TimeAxis& get_time_axis() const { return time_axis_; }

  [[nodiscard]] std::string render_axes() const {
    std::string svg;
    for (const double tick : axis_.ticks) {
      svg += fmt::format(R"(<line class="grid" x2="100%" y1="{0:.1f}" y2="{0:.1f}"/>)"
                         R"(<text x="-9" y="{1:.1f}" text-anchor="end">{2}</text>)",
                         get_y(tick), get_y(tick) + 4, format_tick(chart_.scale, tick));
    }
    for (const history::Interval window : chart_.broken_windows) {
      svg += time_axis_.render_band("broken-window", window, chart_.height, 5);
    }
    return svg + time_axis_.render_ticks(chart_.height);
  }

  [[nodiscard]] std::string render_faults(std::span<const FaultMark> faults, const std::vector<int>& lanes) const {
    std::string lines;
    std::string numbers;
    for (std::size_t index = 0; index < faults.size(); ++index) {
      const auto& [label, interval] = faults[index];
      const double x = time_axis_.get_x(interval.begin);
      const int top = -3 - (kFaultLaneHeight * lanes[index]);
      if (interval.end < history::kForever) lines += time_axis_.render_band("outage", interval, 0, chart_.height);
      lines +=
          fmt::format(R"(<line class="fault" x1="{0:.2f}%" x2="{0:.2f}%" y1="{1}" y2="{2}"/>)", x, top, chart_.height);
      numbers += fmt::format(R"(<text class="fault-number" x="{:.2f}%" y="{}">{}<title>{}</title></text>)", x, top - 2,
                             index + 1, escape_html(label));
    }
    return lines + numbers;
  }

  // The paths are stretched to the figure's width. Their horizontal unit is one step.
  [[nodiscard]] std::string render_data() const {
    std::string paths;
    std::string crosses;
    Series sums(step_count_);
    for (const Line& line : chart_.lines) {
      // Each cumulative area is painted before the lower ones, which cover a part of it.
      if (chart_.scale == Scale::kStackedFraction) {
        paths.insert(0, render_area(line, sums));
      } else {
        paths.insert(line.dashed ? paths.size() : 0, render_line(line));
        crosses.insert(0, render_crosses(line));
      }
    }
    return fmt::format(R"(<svg height="{0}" viewBox="0 0 {1} {0}" preserveAspectRatio="none">{2}</svg>{3})",
                       chart_.height, step_count_, paths, crosses);
  }

 private:
  [[nodiscard]] std::string render_line(const Line& line) const {
    std::string path;
    bool connected = false;
    for (std::size_t index = 0; index < line.values.size(); ++index) {
      const double value = line.values[index];
      if (std::isfinite(value)) {
        path += fmt::format("{}{}.5 {:.1f}{}", connected ? 'L' : 'M', index, get_y(value), connected ? "" : "h0");
      }
      connected = std::isfinite(value);
    }
    return fmt::format(R"(<path class="line{}" stroke="{}" d="{}"/>)", line.dashed ? " dashed" : "", line.color, path);
  }

  [[nodiscard]] std::string render_crosses(const Line& line) const {
    std::string svg;
    for (std::size_t index = 0; index < line.values.size(); ++index) {
      if (!std::isinf(line.values[index])) continue;
      svg += fmt::format(R"(<text x="{:.2f}%" y="9">&times;</text>)",
                         100 * (static_cast<double>(index) + 0.5) / static_cast<double>(step_count_));
    }
    return svg.empty() ? "" : fmt::format(R"(<g class="crosses" fill="{}">{}</g>)", line.color, svg);
  }

  // Adds `line` to `sums`, and fills the area below them.
  [[nodiscard]] std::string render_area(const Line& line, Series& sums) const {
    std::string path = fmt::format("M0 {}", chart_.height);
    for (std::size_t index = 0; index < line.values.size(); ++index) {
      sums[index] += std::isnan(line.values[index]) ? 0 : line.values[index];
      path += fmt::format("V{:.1f}H{}", get_y(sums[index]), index + 1);
    }
    return fmt::format(R"(<path fill="{}" d="{}V{}z"/>)", line.color, path, chart_.height);
  }

  [[nodiscard]] double get_y(double value) const { return chart_.height * (1 - axis_.get_fraction(value)); }

  const Chart& chart_;
  ValueAxis axis_;
  std::size_t step_count_;
  TimeAxis time_axis_;
};

// `svg` spans from `top`, which is not positive, to the time axis at `bottom`.
std::string render_figure(std::string_view title, std::string_view legend, int top, int bottom, std::string_view svg) {
  return fmt::format(R"html(<figure><figcaption><b>{0}</b>{1}</figcaption><div class="plot">)html"
                     R"html(<svg height="{2}" role="img" aria-label="{0}"><g transform="translate(0 {3})">{4}</g>)html"
                     "</svg></div></figure>\n",
                     escape_html(title), legend, bottom - top + kTimeAxisHeight, -top, svg);
}

}  // namespace

std::string render_chart(Chart chart, Duration step, std::span<const FaultMark> faults) {
  std::erase_if(chart.lines, [](const Line& line) {
    return std::ranges::none_of(line.values, [](double value) { return value > 0; });
  });
  if (chart.lines.empty()) return "";
  std::string legend;
  bool has_infinity = false;
  for (const Line& line : chart.lines) {
    const std::string_view line_style = line.dashed ? "dashed" : "";
    legend +=
        fmt::format(R"(<span><i class="{}" style="border-color:{}"></i>{}</span>)",
                    chart.scale == Scale::kStackedFraction ? "area" : line_style, line.color, escape_html(line.label));
    has_infinity = has_infinity || std::ranges::count(line.values, HUGE_VAL) > 0;
  }
  if (has_infinity) legend += "<span>&times; infinite: requests never succeeded</span>";
  if (!chart.broken_windows.empty()) legend += R"(<span><i class="broken-window"></i>broken windows</span>)";
  const Plot plot(chart, step);
  const std::vector<int> lanes = assign_lanes(plot.get_time_axis(), faults);
  const int lane_count = lanes.empty() ? 0 : std::ranges::max(lanes) + 1;
  return render_figure(chart.title, legend, -8 - (kFaultLaneHeight * lane_count), chart.height,
                       plot.render_axes() + plot.render_data() + plot.render_faults(faults, lanes));
}

std::string render_timeline(Duration duration, std::span<const check::Verdict> promises,
                            std::span<const FaultMark> faults) {
  if (duration <= Duration{}) return "";
  const TimeAxis time_axis(duration);
  std::string svg;
  int bottom = 0;
  const auto add_row = [&](const std::string& label, std::string_view style, std::span<const history::Interval> bands) {
    bottom += kTimelineRowHeight;
    svg += fmt::format(R"(<g class="row"><line class="grid" x2="100%" y1="{0}" y2="{0}"/><text y="{1}">{2}</text>)",
                       bottom - 3, bottom - 10, escape_html(label));
    for (const history::Interval band : bands) svg += time_axis.render_band(style, band, bottom - 6, 6);
    svg += "</g>";
  };
  for (const check::Verdict& verdict : promises) {
    if (verdict.broken_windows.empty()) continue;
    add_row(verdict.promise + " is broken", "broken-window", check::merge_intervals(verdict.broken_windows));
  }
  for (std::size_t index = 0; index < faults.size(); ++index) {
    const auto& [label, interval] = faults[index];
    const bool is_undone = interval.end < history::kForever;
    add_row(fmt::format("{}. {}, {}", index + 1, label,
                        is_undone ? format_window(interval) : "at " + format_seconds(to_seconds(interval.begin))),
            "fault-band", {&interval, 1});
  }
  if (svg.empty()) return "";
  return render_figure("Timeline", "<span>The charts mark each fault with its number.</span>", 0, bottom + 2,
                       svg + time_axis.render_ticks(bottom + 2));
}

}  // namespace tierq::report
