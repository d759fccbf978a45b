#pragma once

#include <string>
#include <string_view>

#include "bench/report/tables.h"

// HTML building blocks. Parameters are plain text and get escaped, except those named `html`.
namespace tierq::report {

// A complete document that loads nothing.
std::string render_page(std::string_view title, std::string_view subtitle, std::string_view html);

// Returns an empty string if `html` is empty.
std::string render_section(std::string_view heading, std::string_view html);

// Lays the elements of `html` out side by side.
std::string render_columns(std::string_view html);

std::string render_card(std::string_view label, std::string_view value, std::string_view note, bool alert = false);

std::string render_note(std::string_view text);

// A cell that holds a promise status becomes a badge. `classes` may have "stacked", with which a narrow screen shows
// each row as a paragraph, and "scrolling", which bounds the height.
std::string render_table(const Table& table, std::string_view classes = "");

}  // namespace tierq::report
