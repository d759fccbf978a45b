# Expected failures could get worse unnoticed

Found by the review of 0.5.0's tests. CI's campaign had been cut from 30 seeds to 15, and the list of expected failures had no margins, so
one seed's shortfall could double without a failing test.

CI runs seeds 1-30 again, and 1-15 under the sanitizers. `LimitCampaignTest` runs seeds 0-16. Each listed failure has its margin, and fails
if that falls by more than a tenth plus 0.005. The list grew by the failures of seeds 16-30.

Tests: `ExpectedFailures.*`.
