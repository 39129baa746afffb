# Bugs found by the tests against real processes

- **A reset connection looked like a cancelled call.** `TestEveryNodeIsKilledUnderLoad` got `canceled` from a call that
  nobody had cancelled: Connect gives that code to a connection reset. A caller would not have repeated such a write. The
  client now says `unavailable`. Regression test: `TestAResetConnectionIsUnavailable`.
- **Overload passed for a lost majority.** With 2,000 callers asking for 1,000 results each, on two cores shared with other
  work, `TestOverloadIsShedAndRevocationsGetThrough` failed 5 runs of 5 with "no majority of the store answered". It passed
  on 32 cores. The gateway admitted 512 reads whatever their size, and we infer that the fence's replies waited behind them
  for the processor. Large searches now share a budget of results. After that, 5 runs of 7 passed on the same two cores (load
  average near 90), and 10 of 10 with the test given priority over the other work.
  - One of the two failures was a refusal for clock uncertainty (928 ms, from slow round trips). It is not fixed: a gateway
    that is starved of the processor can still refuse that way.
  - The other was a connection closed under a call, with the gateway alive. The likely cause is its 10 s limit on a
    connection that has sent no request. The client now lets `net/http` repeat such a call. This was not reproduced alone.

## Tests that were wrong

- `TestCatchingUpFromBehindCompaction` first cut a gateway off for longer than history is kept, and it caught up without
  reloading: replicas also serve their last 20,000 changes from memory. The test now restarts those replicas, and checks in
  the logs that each node really loaded a whole state.
- `TestAPI` failed once on two busy cores. It waited for a revived document with its token, and then expected a search
  *without* a token to find it too. `wait_for_index` waits for one replica of each shard, and the next search may go to
  another that is a moment behind, which promise 5 allows. Checks that something is *present* now bring the token or wait
  for every replica first, and so does the demo. The checks that something is *absent* still don't bring the token of
  the write that removed it.
- With 32 threads' worth of tests on 8 cores, a search was *answered* just after a majority of a store had been paused
  (`TestOneStoreLosesItsMajority`), and another was complete just after a whole shard had (`TestPromiseFullAnswers`). Both
  pointed at `Pause`, which returned when `kill` did. Linux gives SIGSTOP to one thread, and the rest run until that one is
  scheduled. `TestPauseReturnsOnceEveryThreadHasStopped` found threads that had not stopped in 10 runs of 10; `Pause` now
  waits with `waitid`. Neither fault test changed. `picket chaos` pauses through the same call.
- `TestAReplicaThatLacksContentIsPassedOver` got a `partial` answer in one run of three on overloaded cores. `choose` prefers
  whole replicas, but a slow call is hedged to the others too, and the first reply won. A reply that covers less than
  another replica does is now kept only in case no better one comes: `TestAShortReplyWaitsForAWholeOne`.
- `TestDamagedContentIsRepaired` once found its own port taken when it restarted a node. It looked like a collision between
  packages, but the node had just had that port: `Serve` returned when `Accept` woke, which is before the goroutine in `Close`
  has closed the socket. `Serve` now waits for it: `TestThePortIsFreeWhenServeReturns`.
- A node that got SIGTERM as it started could exit with 1 and ask whether it was already running. Found on a second reading of 924665b,
  which has `e2e/record` wait for a node's port before stopping it, by sending SIGTERM 0 to 42 ms after the exec, 240 times to each role.
  Before `main`, about 9 ms in, the process dies of the signal, having touched nothing. After it, every exit was 0 on `127.0.0.1`, which
  the tests use; on `localhost`, 13 of 960 had the lookup in `Listen` cancelled. No data was lost. `TestANodeThatIsStoppedAsItStartsEndsWell`.
- With two bundles on one host, each `picket up` restarted the other's nodes for ever, for want of their keys: `TestUpRunsOnlyTheNodesOfItsBundle`.
