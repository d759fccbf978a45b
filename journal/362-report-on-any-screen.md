# A report for any screen and any number of faults

## Problem

A chart was one SVG scaled to its container, so its text was 3 px high on a 390 px screen. A fault's label was dropped if it touched
the previous one: 10 of 17 had none, and the survivors ran over their neighbours' lines. A verdict kept only its worst window.

## Options

- **A fixed width that scrolls** keeps the text, but hides two thirds of the run on a phone.
- **Drawing in the browser** needs a script, and the page has none so that users' text cannot become code.
- **Percentages across and pixels down** was chosen. Only the data paths are stretched, with strokes that do not scale.

Full labels in lanes would take an estimated ten lanes on each of ten charts at 390 px. So a chart has only each fault's number, on top of
its line, in the lowest free lane: three lanes for 17 faults in 20 s. One timeline has the full labels and the broken windows.

A verdict now keeps every broken window, and the worst window of each tenant for which it is broken. `tests/bench/report/test_page.py`
measures the rendered boxes in Chromium at 390 and 1,280 px. The screenshots showed one thing that it did not: `overload` was `held`
after pauses of 300 ms (entry 360).
