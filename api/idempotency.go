package api

// IdempotencyHeader makes a request that changes something safe to repeat. Its value is the caller's
// own, and new for each change. The same request with the same value gets the first one's answer.
const IdempotencyHeader = "Idempotency-Key"
