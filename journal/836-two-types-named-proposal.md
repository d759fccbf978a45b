# Two types had the name `tierq::Proposal`

## How it showed
UndefinedBehaviorSanitizer reported an uninitialized flag of a `std::optional<Proposal>` in a conditional write. I first took it for a
miscompiled coroutine, and rewrote the function. Linked in another order, that program could not even start a cluster.

## Cause
The controllers and the storage protocol each defined `tierq::Proposal`, which breaks the one-definition rule. Once both used
`std::optional` of it, the linker kept one instance of each member function, with the other type's layout.

## Fix
The storage protocol's type is `WriteProposal`. No other name is defined twice at the top level of the headers of one namespace.

## Test
`ConditionalWriteTest.EveryWriteLearnsItsOutcomeAlthoughPlainOnesOvertakeIt` fails under the sanitizers without the fix.
