#include "bench/report/page.h"

#include <absl/strings/str_replace.h>
#include <fmt/format.h>

#include "bench/report/format.h"

namespace tierq::report {
namespace {

constexpr std::string_view kStyleSheet = R"(
* { box-sizing: border-box }
body { margin: 0; background: #f5f6f8; color: #1c2430; font: 14px/1.45 system-ui, sans-serif }
main { max-width: 1200px; margin: 0 auto; padding: 28px 24px 48px }
h1 { margin: 0; font-size: 24px; overflow-wrap: anywhere }
h2 { margin: 28px 0 10px; font-size: 16px }
.subtitle { margin: 4px 0 20px; color: #5b6675 }
.columns { display: grid; grid-template-columns: repeat(auto-fit, minmax(var(--column, 330px), 1fr)); gap: 0 12px;
  align-items: start }
.columns:has(.card) { --column: 200px }
.card, figure, .table { margin: 0 0 12px; padding: 12px 16px; background: #fff; border: 1px solid #e0e4ea;
  border-radius: 8px }
.card b { display: block; font-size: 26px; font-weight: 600 }
.card span { color: #5b6675; font-size: 13px }
.card.alert b { color: #b42318 }
.table { overflow-x: auto; padding: 4px 8px }
table { width: 100%; border-collapse: collapse; font-variant-numeric: tabular-nums }
th, td { padding: 6px 10px; text-align: left; vertical-align: top }
th { color: #5b6675; font-size: 12px; font-weight: 600; white-space: nowrap }
td { border-top: 1px solid #edf0f3 }
td:first-child { font-weight: 500; white-space: nowrap }
.r { text-align: right; white-space: nowrap }
.badge { padding: 1px 9px; border-radius: 10px; font-size: 12px; font-weight: 600; white-space: nowrap }
.held { background: #dcf5e4; color: #14683a }
.broken { background: #fde3e1; color: #b42318 }
.not_exercised { background: #edf0f3; color: #5b6675 }
figcaption { display: flex; flex-wrap: wrap; gap: 2px 14px; align-items: baseline }
figcaption b { margin-right: auto; font-weight: 600 }
figcaption span { color: #5b6675; font-size: 12px; white-space: nowrap }
figcaption i { display: inline-block; width: 14px; margin-right: 5px; border-top: 2px solid; vertical-align: middle }
figcaption i.dashed { border-top-style: dashed }
figcaption i.area { width: 10px; border-top-width: 10px }
figcaption i.broken-window { border-top: 5px solid #b42318 }
figure { container-type: inline-size }
.plot { padding: 0 12px 0 50px }
svg { overflow: visible }
.plot > svg { display: block; width: 100%; fill: #5b6675; font-size: 11px }
.grid { stroke: #e8ebef }
.axis { stroke: #aab2bd }
.line { fill: none; stroke-width: 1.6; stroke-linejoin: round; stroke-linecap: round; vector-effect: non-scaling-stroke }
.line.dashed { stroke-dasharray: 5 4 }
.crosses { font-size: 14px; text-anchor: middle }
.fault { stroke: #7a5c12; stroke-dasharray: 3 2; opacity: .7 }
.fault-number { fill: #7a5c12; text-anchor: middle; stroke: #fff; stroke-width: 3; paint-order: stroke }
.fault-band { fill: #c9a13b }
.outage { fill: #c9a13b; opacity: .1 }
.broken-window { fill: #b42318 }
.row text { fill: #1c2430 }
.note { margin: 0 0 10px; color: #5b6675; font-size: 13px }
.scrolling { max-height: 420px }
@container (max-width: 480px) { .minor { display: none } }
@media (max-width: 760px) {
  main { padding: 16px 10px 32px }
  figure { padding: 10px }
  .columns:has(.card) { --column: 160px }
  td:first-child { white-space: normal }
  .stacked tr { display: flex; flex-wrap: wrap; gap: 2px 12px; padding: 8px 2px; border-top: 1px solid #edf0f3 }
  .stacked tr:first-child, .stacked .absent { display: none }
  .stacked tr:nth-child(2) { border: 0 }
  .stacked td { padding: 0; border: 0; overflow-wrap: anywhere }
  .stacked td.r::before { content: attr(data-header) " "; color: #5b6675; font-size: 12px }
  .stacked td.l:last-child { flex-basis: 100% }
}
)";

std::string render_cell(const std::string& text) {
  if (text != "held" && text != "broken" && text != "not_exercised") return escape_html(text);
  return fmt::format(R"(<span class="badge {}">{}</span>)", text, absl::StrReplaceAll(text, {{"_", " "}}));
}

}  // namespace

std::string render_page(std::string_view title, std::string_view subtitle, std::string_view html) {
  return fmt::format(R"(<!DOCTYPE html>
<html lang="en">
<head>
<meta charset="utf-8">
<meta name="viewport" content="width=device-width, initial-scale=1">
<title>{0}</title>
<style>{1}</style>
</head>
<body>
<main>
<h1>{0}</h1>
<p class="subtitle">{2}</p>
{3}</main>
</body>
</html>
)",
                     escape_html(title), kStyleSheet, escape_html(subtitle), html);
}

std::string render_section(std::string_view heading, std::string_view html) {
  return html.empty() ? "" : fmt::format("<h2>{}</h2>\n{}", escape_html(heading), html);
}

std::string render_columns(std::string_view html) {
  return html.empty() ? "" : fmt::format("<div class=\"columns\">\n{}</div>\n", html);
}

std::string render_card(std::string_view label, std::string_view value, std::string_view note, bool alert) {
  return fmt::format("<div class=\"card{}\"><span>{}</span><b>{}</b><span>{}</span></div>\n", alert ? " alert" : "",
                     escape_html(label), escape_html(value), escape_html(note));
}

std::string render_note(std::string_view text) { return fmt::format("<p class=\"note\">{}</p>\n", escape_html(text)); }

std::string render_table(const Table& table, std::string_view classes) {
  std::string html = fmt::format("<div class=\"table {}\"><table>\n", classes);
  for (const auto& row : table.rows) {
    const bool is_header = &row == table.rows.data();
    html += "<tr>";
    for (std::size_t column = 0; column < row.size(); ++column) {
      html += fmt::format(R"(<{0} class="{1}{2}" data-header="{3}">{4}</{0}>)", is_header ? "th" : "td",
                          table.alignment[column], row[column] == "-" ? " absent" : "",
                          escape_html(table.rows[0][column]), render_cell(row[column]));
    }
    html += "</tr>\n";
  }
  return html + "</table></div>\n";
}

}  // namespace tierq::report
