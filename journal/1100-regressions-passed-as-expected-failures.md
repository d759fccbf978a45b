# Regressions passed as expected failures

Found by the review of the changed tests in entry 885.

`scripts/update-expected-failures.sh` compared only the number of entries, and `--allow-growth` turned that off. So the list took a worse
margin of `DoubleDipSize/14`, and seed 16. The script now fails on any new or worse entry, and has no such option. With stubs for `cmake`
and `ctest`, the old script wrote a worse margin, and a new entry beside a fixed one; the new one refused both. No test in the suite runs it.

The successors of `KnownIssueLimit.AGatewayWithout*` are now `MissedPolicyTest.*`. They run seeds 1 to 3 again, and check that the old
limit holds after the wait of 2 s. They pass without a change to the product.

**The two regressions stay in the list. I did not trace them.**
