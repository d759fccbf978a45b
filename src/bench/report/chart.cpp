#include "bench/report/chart.h"

#include <absl/strings/str_replace.h>
#include <fmt/format.h>

#include <cmath>

#include "bench/report/format.h"

namespace tierq::report {
namespace {

constexpr double kLeftMargin = 58;
constexpr double kRightMargin = 16;
constexpr double kTopMargin = 20;
constexpr double kBottomMargin = 24;
constexpr double kMaxLinearRange = 20;
constexpr double kPixelsPerTimeTick = 80;
constexpr double kPixelsPerCharacter = 6.5;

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

class Plot {
 public:
  Plot(const Chart& chart, Duration step) : chart_(chart), axis_(choose_value_axis(chart)), step_(to_seconds(step)) {
    for (const Line& line : chart.lines) step_count_ = std::max(step_count_, line.values.size());
  }

  [[nodiscard]] std::string render_axes() const {
    std::string svg;
    for (const double tick : axis_.ticks) {
      svg += fmt::format(R"(<path class="grid" d="M{} {:.1f}H{}"/><text x="{}" y="{:.1f}" text-anchor="end">{}</text>)",
                         kLeftMargin, get_y(tick), get_right(), kLeftMargin - 6, get_y(tick) + 4,
                         format_tick(chart_.scale, tick));
    }
    const double interval = round_up_step(get_end() * kPixelsPerTimeTick / chart_.width);
    for (int index = 0; index * interval <= get_end(); ++index) {
      const double x = get_x(index * interval);
      svg += fmt::format(
          R"(<path class="axis" d="M{:.1f} {}v4"/><text x="{:.1f}" y="{}" text-anchor="middle">{:g} s</text>)", x,
          get_bottom(), x, get_bottom() + 17, index * interval);
    }
    return svg;
  }

  [[nodiscard]] std::string render_faults(std::span<const FaultMark> faults) const {
    std::string svg;
    double label_end = 0;
    for (const FaultMark& fault : faults) {
      const double x = get_x(to_seconds(fault.interval.begin));
      const std::string label = escape_html(fault.label);
      if (fault.interval.end < history::kForever) {
        svg += fmt::format(R"(<rect class="outage" x="{:.1f}" y="{}" width="{:.1f}" height="{}"/>)", x, kTopMargin,
                           get_x(to_seconds(fault.interval.end)) - x, get_bottom() - kTopMargin);
      }
      svg += fmt::format(R"(<path class="fault" d="M{:.1f} {}V{}"><title>{}</title></path>)", x, kTopMargin - 12,
                         get_bottom(), label);
      const double width = kPixelsPerCharacter * static_cast<double>(fault.label.size());
      if (x < label_end || x + width > chart_.width) continue;
      label_end = x + width + 8;
      svg += fmt::format(R"(<text class="fault-label" x="{:.1f}" y="{}">{}</text>)", x + 4, kTopMargin - 6, label);
    }
    return svg;
  }

  [[nodiscard]] std::string render_line(const Line& line) const {
    std::string path;
    std::string crosses;
    bool connected = false;
    for (std::size_t index = 0; index < line.values.size(); ++index) {
      const double value = line.values[index];
      const double x = get_x((static_cast<double>(index) + 0.5) * step_);
      if (std::isinf(value)) crosses += fmt::format("M{:.1f} {}l6 6m0-6l-6 6", x - 3, kTopMargin + 1);
      if (std::isfinite(value)) {
        path += fmt::format("{}{:.1f} {:.1f}{}", connected ? 'L' : 'M', x, get_y(value), connected ? "" : "h0");
      }
      connected = std::isfinite(value);
    }
    return fmt::format(R"(<path class="line{}" stroke="{}" d="{}{}"/>)", line.dashed ? " dashed" : "", line.color, path,
                       crosses);
  }

  // Paints the cumulative sums from the highest down, so that each covers the lower part of the one before.
  [[nodiscard]] std::string render_areas() const {
    std::string svg;
    Series sums(step_count_);
    for (const Line& line : chart_.lines) {
      std::string path = fmt::format("M{} {}", kLeftMargin, get_bottom());
      for (std::size_t index = 0; index < line.values.size(); ++index) {
        sums[index] += std::isnan(line.values[index]) ? 0 : line.values[index];
        path += fmt::format("V{:.1f}H{:.1f}", get_y(sums[index]), get_x(static_cast<double>(index + 1) * step_));
      }
      svg.insert(0, fmt::format(R"(<path fill="{}" d="{}V{}z"/>)", line.color, path, get_bottom()));
    }
    return svg;
  }

 private:
  [[nodiscard]] double get_end() const { return step_ * static_cast<double>(step_count_); }
  [[nodiscard]] double get_right() const { return chart_.width - kRightMargin; }
  [[nodiscard]] double get_bottom() const { return chart_.height - kBottomMargin; }
  [[nodiscard]] double get_x(double seconds) const {
    return std::lerp(kLeftMargin, get_right(), std::clamp(seconds / get_end(), 0.0, 1.0));
  }
  [[nodiscard]] double get_y(double value) const {
    return std::lerp(get_bottom(), kTopMargin, axis_.get_fraction(value));
  }

  const Chart& chart_;
  ValueAxis axis_;
  double step_;
  std::size_t step_count_ = 0;
};

}  // namespace

std::string render_chart(Chart chart, Duration step, std::span<const FaultMark> faults) {
  std::erase_if(chart.lines, [](const Line& line) {
    return std::ranges::none_of(line.values, [](double value) { return value > 0; });
  });
  if (chart.lines.empty()) return "";
  const Plot plot(chart, step);
  const bool stacked = chart.scale == Scale::kStackedFraction;
  std::string legend;
  std::string data = stacked ? plot.render_areas() : "";
  bool has_infinity = false;
  for (const Line& line : chart.lines) {
    legend += fmt::format(R"(<span><i class="{}" style="border-color:{}"></i>{}</span>)",
                          stacked       ? "area"
                          : line.dashed ? "dashed"
                                        : "",
                          line.color, escape_html(line.label));
    if (!stacked) data.insert(line.dashed ? data.size() : 0, plot.render_line(line));
    has_infinity = has_infinity || std::ranges::count(line.values, HUGE_VAL) > 0;
  }
  if (has_infinity) legend += "<span>&times; infinite</span>";
  return fmt::format(
      R"(<figure><figcaption><b>{0}</b>{1}</figcaption><svg viewBox="0 0 {2} {3}" role="img" aria-label="{0}">{4}{5}{6}</svg></figure>)"
      "\n",
      escape_html(chart.title), legend, chart.width, chart.height, plot.render_axes(), data,
      plot.render_faults(faults));
}

}  // namespace tierq::report
