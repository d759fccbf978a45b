"""A linearizability test for one key with unique put values, conditional puts and any number of deletes.

It is exact, with one exception that can only accept more: a put of unknown outcome that was never read may explain any
number of later 412 replies. The value in an If-Match must be one that a get returned.
"""

import math

from record import NO_EFFECT_OUTCOMES

UNREAD_VALUE_ID = "unread"


def is_observation(request):
    """A 412 or 404 reply to a conditional put observes the value, as a get does."""
    return request.outcome in ("condition_failed", "condition_not_found") or (
        request.operation == "get" and request.is_success
    )


def is_possible_at(request, value_id):
    """Returns whether `request` can take effect while the key has `value_id`."""
    if request.outcome == "condition_failed":
        return value_id not in (None, request.expected_value_id)
    if request.outcome == "condition_not_found":
        return value_id is None and request.expected_value_id is not None
    if request.operation == "get":
        return value_id == request.value_id
    return not request.is_conditional or value_id == request.expected_value_id


def find_first_unread_put_time(requests):
    read_ids = {r.value_id for r in requests if r.operation == "get" and r.outcome == "ok"}
    puts = [r for r in requests if r.operation == "put" and not r.is_success and r.outcome not in NO_EFFECT_OUTCOMES]
    return min((r.sent for r in puts if r.value_id not in read_ids), default=math.inf)


def build_events(requests):
    """Returns sorted (time, is_return, index) events. A delete of unknown outcome has no return."""
    first_read_time = {}
    for request in requests:
        if request.operation == "get" and request.outcome == "ok":
            previous = first_read_time.get(request.value_id, request.completed)
            first_read_time[request.value_id] = min(previous, request.completed)
    events = []
    for index, request in enumerate(requests):
        if request.is_success or is_observation(request):
            events += [(request.sent, False, index), (request.completed, True, index)]
        elif request.outcome in NO_EFFECT_OUTCOMES:
            continue
        elif request.operation == "delete":
            events.append((request.sent, False, index))
        elif request.operation == "put" and request.value_id in first_read_time:
            # A put of unknown outcome matters only if it was read, and then it applied before that read returned.
            events += [
                (request.sent, False, index),
                (max(request.sent, first_read_time[request.value_id]), True, index),
            ]
    return sorted(events)


def find_nonlinearizable_request(requests):
    """Returns the first request that no order explains, or None. The key is initially absent.

    Sweeps over the events and keeps every reachable state: (value, pending requests that have not taken effect).
    Deletes of unknown outcome are interchangeable once sent, so each state maps to the most that are still unused.
    """

    def apply_reads(value, pending):
        return value, frozenset(i for i in pending if i not in observations or not is_possible_at(requests[i], value))

    observations = {index for index, request in enumerate(requests) if is_observation(request)}
    first_unread_put_time = find_first_unread_put_time(requests)
    states = {(None, frozenset()): 0}
    for time, is_return, index in build_events(requests):
        request = requests[index]
        if not is_return:
            if request.operation == "delete" and not request.is_success:
                states = {state: count + 1 for state, count in states.items()}
            else:
                previous_states, states = states, {}
                for (value, pending), count in previous_states.items():
                    state = apply_reads(value, pending | {index})
                    states[state] = max(count, states.get(state, 0))
            continue
        visited = {}
        stack = list(states.items())
        while stack:
            state, count = stack.pop()
            if visited.get(state, -1) >= count:
                continue
            visited[state] = count
            value, pending = state
            if index in pending:
                writes = [i for i in pending - observations if is_possible_at(requests[i], value)]
                stack += [(apply_reads(requests[i].value_id, pending - {i}), count) for i in writes]
                if time >= first_unread_put_time and any(requests[i].outcome == "condition_failed" for i in pending):
                    stack.append((apply_reads(UNREAD_VALUE_ID, pending), count))
                if count > 0:
                    stack.append((apply_reads(None, pending), count - 1))
        states = {state: count for state, count in visited.items() if index not in state[1]}
        if not states:
            return request
    return None
