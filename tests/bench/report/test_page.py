"""The report of a run with 17 faults and broken promises, in Chromium on a desktop and on a phone."""
import itertools
import json
import os
import pathlib
import subprocess
import tempfile
import unittest

from browser import start_browser

# Under the FIFO policy, the flood takes the reservations of the other tenants.
SCENARIO = """
duration = "20s"
cluster = { nodes = 11, disks_per_node = 1, gateways = 2 }
disk = { io_time = "20ms", bandwidth = "20MB/s" }
data = { size_scale = 1024 }
tenants = [
  { name = "flood", load = "150%", keys = 200, key_skew = 0, timeout = "1s", retry = "none" },
  { name = "web", count = 3, tier = "gold", reservation = "30%", load = "30%", keys = 90, timeout = "1s" },
  { name = "batch", count = 2, tier = "bronze", reservation = "20%", load = "20%", keys = 60, timeout = "1s" },
]
events = [
  { at = "2s", action = "pause", duration = "300ms", repeat = 12, interval = "600ms" },
  { at = "12s", action = "slow_disk", duration = "2s" },
  { at = "12s", action = "clock_skew", role = "gateway", duration = "3s" },
  { at = "12100ms", action = "partition", role = "controller", duration = "1s" },
  { at = "15s", action = "kill" },
  { at = "19900ms", action = "scrub" },
]
"""

# For each match of the first selector, the visible matches of the second one in it.
MEASURE_SCRIPT = """
    return [...document.querySelectorAll(arguments[0])].map((parent) =>
      [...parent.querySelectorAll(arguments[1])].filter((element) => element.getBoundingClientRect().width > 0 ||
                                                                    element.tagName == "line")
        .map((element) => ({...element.getBoundingClientRect().toJSON(), text: element.firstChild?.textContent})));"""


def get_center(box):
    return (box["left"] + box["right"]) / 2


class PageTest(unittest.TestCase):
    @classmethod
    def setUpClass(cls):
        cls.directory = pathlib.Path(cls.enterClassContext(tempfile.TemporaryDirectory()))
        (cls.directory / "faults.toml").write_text(SCENARIO)
        result = subprocess.run([os.environ["TIERQ_PROGRAM"], "bench", "faults.toml", "--runtime", "sim", "--policy",
                                 "fifo", "--out", "."], cwd=cls.directory, capture_output=True, text=True)
        assert result.returncode == 1, result.stdout + result.stderr
        cls.report = json.loads((cls.directory / "report.json").read_text())
        cls.browser = cls.enterClassContext(start_browser())

    def open_page(self, width):
        self.browser.execute_cdp_cmd("Emulation.setDeviceMetricsOverride",
                                     {"width": width, "height": 900, "deviceScaleFactor": 1, "mobile": False})
        self.browser.get((self.directory / "report.html").as_uri())

    def measure_elements(self, parent_selector, selector):
        return self.browser.execute_script(MEASURE_SCRIPT, parent_selector, selector)

    def assert_position(self, x, axis, seconds):
        self.assertAlmostEqual(x, axis["left"] + axis["width"] * seconds / self.report["duration_s"], delta=1)

    def test_lists_every_tenant_that_fell_short_with_its_tier(self):
        self.open_page(1280)
        rows = [[cell["text"] for cell in row[:3]] for row in self.measure_elements(".scrolling tr", "td") if row]
        self.assertCountEqual([(name, tier) for name, tier, promise in rows if promise == "reservation"],
                              [("web-0", "gold"), ("web-1", "gold"), ("web-2", "gold"), ("batch-0", "bronze"),
                               ("batch-1", "bronze")])

    def test_draws_the_broken_windows(self):
        self.open_page(1280)
        rows = {row[1]["text"]: row for row in self.measure_elements(".row", "line, text, rect")}
        axis, _, *bands = rows["reservation is broken"]
        windows = self.report["promises"]["reservation"]["broken_windows"]
        self.assertTrue(windows)
        for band, window in zip(bands, windows, strict=True):
            self.assert_position(band["left"], axis, window["begin_s"])
            self.assert_position(band["right"], axis, window["end_s"])
        self.assertTrue(self.measure_elements("svg[aria-label=gold]", "rect.broken-window")[0])

    def test_labels_every_fault_at_its_own_line(self):
        faults = self.report["faults"]
        self.assertEqual(len(faults), 17)
        for width in [390, 1280]:
            self.open_page(width)
            rows = self.measure_elements(".row:has(.fault-band)", "text")
            for number, (row, fault) in enumerate(zip(rows, faults, strict=True), 1):
                self.assertTrue(row[0]["text"].startswith(f"{number}. {fault['description']}, "), row)
            axis = self.measure_elements("svg[aria-label=gold]", ".grid")[0][0]
            for line, fault in zip(self.measure_elements("svg[aria-label=gold]", ".fault")[0], faults, strict=True):
                self.assert_position(get_center(line), axis, fault["begin_s"])
            for lines, labels in zip(self.measure_elements("figure:has(.fault)", ".fault"),
                                     self.measure_elements("figure:has(.fault)", ".fault-number")):
                self.assertEqual([label["text"] for label in labels], [str(number) for number in range(1, 18)])
                for line, label in zip(lines, labels, strict=True):
                    self.assertAlmostEqual(get_center(label), get_center(line), delta=1)
                    self.assertAlmostEqual(label["bottom"], line["top"], delta=4)
                for first, second in itertools.combinations(labels, 2):
                    self.assertTrue(abs(first["top"] - second["top"]) >= 12 or first["right"] <= second["left"] or
                                    second["right"] <= first["left"], (first, second))

    def test_explains_infinite(self):
        self.open_page(1280)
        self.assertIn("infinite", [cell["text"] for cell in self.measure_elements("main", "td")[0]])
        self.assertIn("never succeeded", self.browser.find_element("css selector", ".note").text)

    def test_is_legible_on_a_phone(self):
        self.open_page(390)
        self.assertLessEqual(self.browser.execute_script("return document.documentElement.scrollWidth"), 390)
        texts = self.measure_elements("main", "svg text")[0]
        self.assertGreater(len(texts), 100)
        cells = self.measure_elements(".stacked", "td")[0]
        for box in texts + cells:
            self.assertTrue(box["height"] >= 11 and box["left"] >= 0 and box["right"] <= 380, box)
        verdict = self.report["promises"]["reservation"]
        window = "{begin_s:.1f}-{end_s:.1f} s".format(**verdict["worst_window"])
        self.assertLessEqual({verdict["message"], window}, {cell["text"] for cell in cells})


if __name__ == "__main__":
    unittest.main()
