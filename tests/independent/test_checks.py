"""Each check must pass a correct record and fail a deliberately broken one."""

import hashlib
import itertools
import random
import unittest

from audit import check_record
from hardware import Hardware
from linearizability import find_nonlinearizable_request
from record import NO_EFFECT_OUTCOMES, Observation, Outage, Record, Request, generate_body
from resource_usage import Sample, check_bounded_resources
from service_checks import compute_burst_allowance

SIZE = 4096


def make_request(operation, key, value_id, sent, tenant="mixed", **fields):
    digest = hashlib.md5(generate_body(value_id, SIZE)).hexdigest() if value_id else ""
    defaults = {"completed": sent + 0.01, "size": SIZE, "etag": digest, "body_md5": digest, "gateway": 0}
    if operation == "put":
        defaults["response_etag"] = digest
    if operation == "get" and value_id is None:
        defaults["outcome"] = "not_found"
    return Request(tenant, operation=operation, key=key, value_id=value_id, sent=sent, **(defaults | fields))


class BrokenRecordTest(unittest.TestCase):
    def setUp(self):
        self.old_put = make_request("put", "a", "old", 1)
        self.new_put = make_request("put", "a", "new", 2)
        self.busy_put = make_request("put", "a", "busy", 3, "limited", outcome="busy", has_retry_delay=True)
        self.read = make_request("get", "a", "new", 4)
        self.listing = make_request("list", "", None, 7, entries=[["a", self.new_put.etag, SIZE]])
        self.unanswered_read = make_request("get", "a", None, 8, gateway=1, outcome="timeout")
        requests = [self.old_put, self.new_put, self.busy_put, self.read, self.listing, self.unanswered_read]
        requests += [make_request("put", "b", "deleted", 5), make_request("delete", "b", None, 6)]
        self.winner = make_request("put", "c", "winner", 6, is_conditional=True, expected_value_id="base")
        self.loser = make_request("put", "c", "loser", 6, is_conditional=True, expected_value_id="base")
        self.loser.outcome = "condition_failed"
        self.creation = make_request("put", "c", "base", 5, is_conditional=True)
        requests += [self.creation, self.winner, self.loser, make_request("delete", "c", None, 6.5)]
        requests += [make_request("get", "a", None, 10 + i / 10, "limited") for i in range(200)]
        requests += [make_request("get", "a", None, 10 + i / 12, "reserved") for i in range(240)]
        requests += [
            make_request("get", key, value_id, 40, tenant, phase="read_back")
            for tenant, key, value_id in [
                ("mixed", "a", "new"),
                ("mixed", "b", None),
                ("mixed", "c", None),
                ("limited", "a", None),
                ("reserved", "a", None),
            ]
        ]
        outages = [Outage("node", 0, "kill", 1.5, 4.5), Outage("node", 1, "kill", 1.5, 4.5)]
        outages.append(Outage("gateway", 1, "pause", 7.5, 9))
        tenants = {
            "mixed": {"limit": None, "reservation": 0},
            "limited": {"limit": 10, "reservation": 0},
            "reserved": {"limit": None, "reservation": 10},
        }
        tenants = {name: policy | {"tier": "silver"} for name, policy in tenants.items()}
        self.record = Record(requests, outages, tenants, observations=[Observation("a probe", "intact", "intact")])

    def assert_broken(self, *expected_names):
        verdicts = check_record(self.record)
        self.assertCountEqual([name for name, v in verdicts.items() if v.status != "held"], expected_names)
        self.assertTrue(all(verdicts[name].status == "broken" for name in expected_names))

    def replace_read_back(self, key, value_id, tenant="mixed", **fields):
        requests = [r for r in self.record.requests if (r.phase, r.tenant, r.key) != ("read_back", tenant, key)]
        self.record.requests = requests + [make_request("get", key, value_id, 40, tenant, phase="read_back", **fields)]

    def test_correct_record_holds_every_promise(self):
        self.assert_broken()

    def test_empty_record_exercises_nothing(self):
        verdicts = check_record(Record([], [], self.record.tenants))
        self.assertEqual({verdict.status for verdict in verdicts.values()}, {"not_exercised"})

    def test_lost_overwrite(self):
        self.replace_read_back("a", "old")
        self.assert_broken("no_write_lost", "linearizable")

    def test_lost_object(self):
        self.replace_read_back("a", None)
        self.assert_broken("no_write_lost", "linearizable")

    def test_lost_delete(self):
        self.replace_read_back("b", "deleted")
        self.assert_broken("no_write_lost", "linearizable")

    def test_failed_read_back(self):
        self.replace_read_back("a", None, outcome="error")
        self.assert_broken("no_write_lost", "no_unexcused_failure")

    def test_stale_read(self):
        self.record.requests.append(make_request("get", "a", "old", 4))
        self.assert_broken("linearizable")

    def test_corrupt_body(self):
        self.read.body_md5 = hashlib.md5(generate_body("new", SIZE)[:-1] + b"x").hexdigest()
        self.assert_broken("exact_bytes")

    def test_wrong_etag_of_put(self):
        self.old_put.response_etag = self.new_put.etag
        self.assert_broken("upload_etags")

    def test_wrong_etag_of_part(self):
        self.record.requests.append(make_request("multipart_step", "a", "part", 9, response_etag=self.new_put.etag))
        self.assert_broken("upload_etags")

    def test_range_at_wrong_offset(self):
        self.read.byte_range = [10, 19]
        self.read.body_md5 = hashlib.md5(generate_body("new", SIZE)[10:20]).hexdigest()
        self.assert_broken()
        self.read.byte_range = [11, 20]
        self.assert_broken("exact_bytes")

    def test_value_of_another_key(self):
        self.record.requests.append(make_request("get", "b", "new", 9))
        self.assert_broken("exact_bytes", "linearizable")

    def test_busy_put_applied(self):
        self.replace_read_back("a", "busy", "limited")
        self.assert_broken("busy_not_applied", "no_write_lost", "linearizable")

    def test_wrong_listings(self):
        current = ["a", self.new_put.etag, SIZE]
        deleted = ["b", make_request("put", "b", "deleted", 0).etag, SIZE]
        stale = ["a", self.old_put.etag, SIZE]
        for entries in ([], [stale], [current, deleted], [current, current], [current, ["c", "", 0]]):
            with self.subTest(entries=entries):
                self.listing.entries = entries
                self.assert_broken("listings")

    def test_listing_after_a_key(self):
        self.listing.start_after = "a"
        self.assert_broken("listings")
        self.listing.entries = []
        self.assert_broken()

    def test_common_prefixes(self):
        self.record.requests += [make_request("put", "d/1", "kept", 5), make_request("delete", "e/1", None, 5)]
        self.replace_read_back("d/1", "kept")
        self.replace_read_back("e/1", None)
        for prefixes in ([], ["d/", "d/"], ["d/", "e/"], ["d/", "f/"]):
            with self.subTest(prefixes=prefixes):
                self.listing.common_prefixes = prefixes
                self.assert_broken("listings")
        self.listing.common_prefixes = ["d/"]
        self.assert_broken()

    def test_two_conditional_puts_replace_one_value(self):
        self.record.requests.append(make_request("put", "c", "other", 6, is_conditional=True, expected_value_id="base"))
        self.assert_broken("conditional_writes", "linearizable")

    def test_rejected_put_applied(self):
        self.record.requests.append(make_request("get", "c", "loser", 6.2))
        self.assert_broken("conditional_writes", "linearizable")

    def test_true_condition_rejected(self):
        self.loser.sent, self.loser.completed = 5.5, 5.6
        self.assert_broken("linearizable")

    def test_creation_of_an_existing_key(self):
        self.record.requests.append(make_request("put", "c", "earlier", 4))
        self.assert_broken("linearizable")

    def test_only_a_concurrent_plain_write_excuses_an_unknown_conditional_outcome(self):
        detail = "the key changed again before the conditional write learned its outcome"
        request = make_request("put", "c", "unknown", 6.4, is_conditional=True, outcome="error", detail=detail)
        self.record.requests.append(request)
        self.assert_broken("no_unexcused_failure")
        request.completed = 6.6
        self.assert_broken()

    def test_refused_demand_is_not_owed_in_a_total_outage(self):
        self.record.requests = [r for r in self.record.requests if r.tenant != "reserved" or not 20 < r.sent < 27]
        busy_fields = {"outcome": "busy", "has_retry_delay": True}
        self.record.requests += [make_request("get", "a", None, 19.9, "reserved", **busy_fields) for _ in range(50)]
        self.record.tenants["reserved"]["limit"] = 20
        self.assert_broken("reservation")
        self.record.outages += [Outage("node", index, "pause", 20, 27) for index in range(3)]
        self.assert_broken()

    def test_wrong_result_of_a_procedure(self):
        self.record.observations[0].actual = "NoSuchKey"
        self.assert_broken("operator_mistakes")

    def test_timeout_at_live_gateway(self):
        self.unanswered_read.gateway = 0
        self.assert_broken("answered", "no_unexcused_failure")

    def test_busy_without_retry_delay(self):
        self.busy_put.has_retry_delay = False
        self.assert_broken("answered")

    def test_errors_are_excused_by_three_nodes_down_only(self):
        self.new_put.outcome = "error"
        self.assert_broken("progress_with_two_down", "no_unexcused_failure")
        self.record.outages += [Outage("node", 2, "kill", 1.5, 3)]
        self.busy_put.sent, self.busy_put.completed = 5, 6
        self.assert_broken()

    def test_limit_exceeded(self):
        self.record.requests += [make_request("get", "a", None, 15, "limited") for _ in range(33)]
        self.assert_broken("limit")

    def test_reservation_missed(self):
        for request in self.record.requests:
            if request.tenant == "reserved" and 22 < request.sent < 25:
                request.completed = 25
        self.assert_broken("reservation")

    def test_backlog_from_before_the_window_is_owed(self):
        self.record.requests = [r for r in self.record.requests if r.tenant != "reserved" or r.phase != "load"]
        self.record.requests += [make_request("get", "a", None, 10, "reserved", completed=10) for _ in range(150)]
        self.record.requests += [make_request("get", "a", None, 10, "reserved", completed=23) for _ in range(150)]
        self.record.requests.append(make_request("get", "a", None, 22, "reserved"))
        self.assert_broken("reservation")

    def test_only_a_lost_lease_excuses_a_tenant_with_a_limit(self):
        for request in self.record.requests:
            if request.tenant == "reserved" and 22 < request.sent < 25:
                request.completed = 25
        self.record.tenants["reserved"]["limit"] = 20
        self.assert_broken("reservation")
        self.record.outages.append(Outage("gateway", 1, "kill", 10, 30))
        self.assert_broken("reservation")
        self.record.outages[-1].start = 22
        self.assert_broken()
        self.record.tenants["reserved"]["limit"] = None
        self.assert_broken("reservation")


class BurstAllowanceTest(unittest.TestCase):
    def test_follows_the_published_formula(self):
        for limit, expected in [(4, 31.31), (200, 200)]:
            self.assertAlmostEqual(compute_burst_allowance({"limit": limit}, Hardware()), expected, delta=0.01)


class BoundedResourcesTest(unittest.TestCase):
    def setUp(self):
        """Every resource grows for a quarter of the run, and then oscillates."""
        self.samples = [Sample(time, "node-0", *[min(time, 30) + time % 5] * 4) for time in range(120)]

    def test_growth_during_warm_up_holds(self):
        self.assertEqual(check_bounded_resources(self.samples).status, "held")

    def test_no_samples_exercise_nothing(self):
        self.assertEqual(check_bounded_resources([]).status, "not_exercised")

    def test_each_leak_is_reported(self):
        for count, field in enumerate(("resident_bytes", "open_files", "stored_bytes"), 1):
            for sample in self.samples:
                setattr(sample, field, getattr(sample, field) + sample.time // 6)
            violations = check_bounded_resources(self.samples).violations
            self.assertEqual(len(violations), count)
            self.assertIn(field, " ".join(violations))


def search_all_orders(requests):
    """The definition of linearizability, by exhaustive search."""
    required = [r for r in requests if r.is_success or r.outcome == "condition_failed"]
    optional = [r for r in requests if r.is_write and not r.is_success and r.outcome not in NO_EFFECT_OUTCOMES]

    def is_allowed(request, value):
        if request.outcome == "condition_failed":
            return value is not None and value != request.expected_value_id
        if request.is_conditional:
            return value == request.expected_value_id
        return request.is_write or request.value_id == value

    def can_extend(value, remaining):
        first_return = min((r.completed for r in remaining if r.outcome != "timeout"), default=None)
        return first_return is None or any(
            can_extend(value if r.outcome == "condition_failed" else r.value_id, [o for o in remaining if o is not r])
            for r in remaining
            if r.sent <= first_return and is_allowed(r, value)
        )

    return can_extend(None, required + optional)


class LinearizabilityTest(unittest.TestCase):
    def test_agrees_with_exhaustive_search(self):
        generator = random.Random(1)
        results = []
        for _ in range(10000):
            value_ids = map(str, itertools.count())
            requests = []
            for operation in generator.choices(["put", "delete", "get"], [3, 2, 4], k=7):
                request = Request("mixed", 0, operation, "a", sent=generator.uniform(0, 10))
                request.completed = request.sent + generator.uniform(0, 4)
                if operation == "get":
                    request.value_id = generator.choice([None, None, "0", "1"])
                    request.outcome = "ok" if request.value_id else "not_found"
                else:
                    request.value_id = next(value_ids) if operation == "put" else None
                    request.outcome = generator.choice(["ok", "ok", "ok", "timeout", "timeout", "busy"])
                if operation == "put" and generator.random() < 0.3:
                    read_ids = [r.value_id for r in requests if r.operation == "get"]
                    request.is_conditional, request.expected_value_id = True, generator.choice([None, *read_ids])
                    request.outcome = generator.choice(["ok", "ok", "timeout", "condition_failed"])
                requests.append(request)
            results.append(search_all_orders(requests))
            outcomes = {request.outcome for request in requests if request.operation == "put"}
            if not results[-1] and {"timeout", "condition_failed"} <= outcomes:
                continue  # The test may accept these.
            self.assertEqual(find_nonlinearizable_request(requests) is None, results[-1], requests)
        self.assertGreater(min(results.count(True), results.count(False)), 1000)


if __name__ == "__main__":
    unittest.main()
