// What the prover's thread does between packets.

/** Long enough for the exchanges with verifiers within 1,000 km. */
const awakeMs = 40;

/**
 * Keeps the event loop turning for a moment, or until the function that it returns is called. Waking for a probe would
 * count as distance. The turns have the lowest priority, so that they hold up no message.
 */
export function stayAwake(): () => void {
  let until = "scheduler" in self ? performance.now() + awakeMs : 0;
  const turn = () => {
    if (performance.now() < until) void scheduler.postTask(turn, { priority: "background" });
  };
  turn();
  return () => (until = 0);
}
