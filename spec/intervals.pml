// The capacities of the limit claims (docs/developers/scheduling.md): no interval holds more than the limit for two further steps
// and the burst allowance, so a limit can be lowered at any time. That and the bound on a window also hold after the
// members have lost claims. spec/share.pml shows for one interval that the gateways together keep its capacity, so they
// are one process here. The limit is one completion per tick.
//
// check: -DSTEP_COUNT=4 -DBURST=1
// check: -DSTEP_COUNT=4 -DBURST=3
// planted-bug: -DSTEP_COUNT=4 -DBURST=1 -DONLY_WHOLE_WINDOW
// planted-bug: -DSTEP_COUNT=4 -DBURST=1 -DIGNORE_LOST_CLAIMS

#define STEP 2  // In ticks, so that an interval can end between two steps.
#define WINDOW (STEP_COUNT * STEP)
#define MAX(a, b) ((a) > (b) -> (a) : (b))
#define MIN(a, b) ((a) < (b) -> (a) : (b))

byte completions[WINDOW];        // By age in ticks.
byte history_duration = WINDOW;  // The claims cover only the completions of this many ticks.

active proctype run_gateways() {
  byte length = 0, sum = 0;
  short capacity = 0;
  bool fits = true;
  do
  :: d_step {  // A tick passes.
       for (length : 1 .. WINDOW - 1) { completions[WINDOW - length] = completions[WINDOW - length - 1] };
       completions[0] = 0;
       history_duration = MIN(history_duration + 1, WINDOW);
       length = 0
     }
  :: history_duration = 0
  :: d_step {  // A request completes if every interval has room for it.
       for (length : 1 .. WINDOW) {
         sum = sum + (length <= history_duration -> completions[length - 1] : 0);
         capacity = MIN(length + STEP, WINDOW) + BURST;
#ifndef IGNORE_LOST_CLAIMS
         capacity = (length > history_duration -> MAX(length - STEP, history_duration) - 2 * STEP : capacity);
#endif
#ifdef ONLY_WHOLE_WINDOW
         fits = fits && (length < WINDOW || sum < capacity)
#else
         fits = fits && (length % STEP != 0 || sum < capacity)
#endif
       };
       completions[0] = completions[0] + fits;
       sum = 0;
       for (length : 1 .. WINDOW) {
         sum = sum + completions[length - 1];
         assert(sum <= MIN(length + 2 * STEP, WINDOW) + BURST)
       };
       length = 0;
       sum = 0;
       capacity = 0;
       fits = true
     }
  od
}
