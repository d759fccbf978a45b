"""The dashboard in Chromium, from signing in to the loss of a node and of the controller."""
import os
import re
import signal
import subprocess
import unittest

from browser import start_browser
from loaded_cluster import CONFIG, PROGRAM, LoadedClusterTest, wait_until

# The controller refuses such a name, so the test substitutes it in the reply.
MARKUP = "<img src=x><b>web</b>"
RENAME_SCRIPT = """
    const parse = Response.prototype.json;
    Response.prototype.json = async function() {
      const overview = await parse.call(this);
      for (const tenant of overview.tenants) tenant.name = window.replacementName;
      return overview;
    };
    window.replacementName = arguments[0];"""
FAIL_DISK_SCRIPT = """
    const parse = Response.prototype.json;
    const rack = arguments[0];
    Response.prototype.json = async function() {
      const overview = await parse.call(this);
      Object.assign(overview.nodes[5], {rack, disks: [{state: 'failed', speed: 1}, {state: 'slow', speed: 0.25}]});
      return overview;
    };"""


class DashboardTest(LoadedClusterTest):
    config = CONFIG + "racks = 5\n"

    def get_texts(self, selector):
        """The rendered text of the visible matches, read in one step because updates replace elements."""
        return self.browser.execute_script(
            "return [...document.querySelectorAll(arguments[0])].filter((element) => element.checkVisibility())"
            ".map((element) => element.innerText)", selector)

    def wait_for_text(self, selector, expected):
        wait_until(lambda: any(expected in text for text in self.get_texts(selector)))

    def type_text(self, element_id, text):
        self.browser.find_element("id", element_id).send_keys(text)

    def check_rollout(self):
        """The command waits until the test closes a FIFO, and then fails."""
        gate = self.directory / "gate"
        os.mkfifo(gate)
        self.assertEqual(self.get_texts("#rollout"), [])
        state_directory = self.directory / os.fsdecode(b"not-utf-8-\xff")
        command = [PROGRAM, "rollout", "--directory", self.directory, "--state-directory", state_directory,
                   "--by", "node", "--exec", 'cat "$GATE"; exit 3']
        with subprocess.Popen(command, env=os.environ | {"GATE": str(gate)}, stdout=subprocess.DEVNULL,
                              stderr=subprocess.DEVNULL) as rollout:
            with open(gate, "w"):
                self.wait_for_text("#rollout", "0 of 11 nodes done; node 0: restarting node 0")
                wait_until(lambda: self.get_texts("#racks .maintenance") == ["0"])
            self.assertEqual(rollout.wait(), 1)
        self.wait_for_text("#rollout-phase", "stopped")
        self.wait_for_text("#rollout-text", "exited with code 3")
        wait_until(lambda: self.get_texts("#racks .maintenance") == [])

    def test_follows_the_cluster(self):
        url = self.processes["controller-0"]["monitoring_url"] + "/"
        self.browser = self.enterContext(start_browser())
        for token in ["wrong", "wrong\u20ac"]:
            self.browser.get(url)
            self.type_text("token", token + "\n")
            self.wait_for_text("#error", "refused this token")
            self.assertEqual(self.get_texts("#dashboard"), [])
        self.browser.get_log("browser")

        self.type_text("token", self.token + "\n")
        self.wait_for_text("#health", "healthy")
        self.wait_for_text("#tenants .badge", "limit")
        self.assertCountEqual(self.get_texts("#tenants td:first-child"), ["web", "capped", "default"])
        self.assertEqual(self.get_texts("#tenants td:first-child")[0], "capped")
        self.wait_for_text("#tenants .cause", "Raise --limit")
        self.wait_for_text("#summary", " objects; ")
        self.assertEqual(len(self.get_texts("#tenants .bar .reservation, #tenants .bar .limit")), 2)
        # The legend shows the last history sample, which may be older than the tenants.
        wait_until(lambda: re.search(r"gold [\d.]+ m?s", self.get_texts("#latency-legend li")[0]))
        self.assertEqual(len(self.get_texts("#disk-chart path")), 6)
        self.assertEqual(self.get_texts("#nodes div"), [str(node) for node in range(11)])
        self.assertEqual([text.split(",")[0] for text in self.get_texts("#racks h3")],
                         ["rack-0 3 of 3 up"] + [f"rack-{rack} 2 of 2 up" for rack in range(1, 5)])
        self.assertEqual(self.get_texts("#racks .rack:first-child .blocks div"), ["0", "5", "10"])
        self.check_rollout()
        self.assertNotRegex(self.browser.page_source, "NaN|undefined")

        self.browser.execute_cdp_cmd("Emulation.setDeviceMetricsOverride",
                                     {"width": 390, "height": 800, "deviceScaleFactor": 1, "mobile": True})
        self.browser.execute_script("Object.defineProperty(document, 'hidden', {value: true, configurable: true})")
        os.kill(self.processes["node-3"]["pid"], signal.SIGKILL)
        wait_until(lambda: self.browser.title == "tierq: warning")
        self.browser.execute_script("delete document.hidden; document.dispatchEvent(new Event('visibilitychange'))")
        self.wait_for_text("#node-text", "Out: node 3.")
        self.assertEqual(self.browser.execute_script("return document.documentElement.scrollWidth"), 390)
        self.assertLess(self.browser.find_element("css selector", "#tenants .cause .badge").rect["x"], 300)
        self.wait_for_text("#nodes .out", "3")
        self.wait_for_text("#problems", "1 node out")
        self.wait_for_text("#racks h3", "rack-3 1 of 2 up")
        self.assertEqual(self.run_tierq("status", "--check", check=False).returncode, 1)

        self.browser.execute_script(FAIL_DISK_SCRIPT, MARKUP)
        self.wait_for_text("#disk-text", "node 5 disk 0 failed, node 5 disk 1 at 25% speed")
        self.wait_for_text("#racks h3", MARKUP)

        self.browser.execute_script(RENAME_SCRIPT, MARKUP)
        self.type_text("filter", "we")
        wait_until(lambda: self.get_texts("#tenants td:first-child") == [MARKUP])

        resources = self.browser.execute_script("return performance.getEntriesByType('resource').map((e) => e.name)")
        for address in [self.browser.current_url, *resources]:
            self.assertTrue(address.startswith(url) and self.token not in address, address)
        self.assertEqual([entry for entry in self.browser.get_log("browser") if entry["source"] != "network"], [])

        os.kill(self.processes["controller-0"]["pid"], signal.SIGKILL)
        self.wait_for_text("#error", "No current data. The figures are")
        self.assertEqual(self.browser.title, "tierq: no data")
        self.assertEqual(self.get_texts("#health"), [""])


if __name__ == "__main__":
    unittest.main()
