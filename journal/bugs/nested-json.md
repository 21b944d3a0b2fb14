# Nested JSON ran a validator out of memory

**Found by** a model that was testing large and bad input.

**How it showed.** A client with no key posted 50 kB, nested 9,990 deep, on each of 2,000 connections. Under a cap of 4 GB the validator died within 7 s.

**Cause.** The decoder recurses, so each connection's goroutine kept a stack of 4 MB, which no budget counted.

**Cure.** `internal/base/jsondepth` refuses more than 32 levels, by a loop. It guards requests over HTTP and WebSockets, and nodes' replies and errors.
The check stream is binary, has no nesting, and charges each frame before it decodes it. A declaration's `messages` is now under 2³², so that no sum wraps.

**Tests.** `TestDeeplyNestedRequestsAreRefused`, `FuzzRefusesJustWhatTakesADecoderTooDeep`. Also `TestTheBodyOfAnHTTPErrorIsNotDecodedIfItIsDeeplyNested` and `TestADeclarationOfMoreMessagesThanABlockCanHaveIsRefused`.

**Cost.** One more pass over each node's reply, and over each request that is not a plain check. It was not measured.

**The agent.** The WebSocket of its proxy for the batcher was left out at first, as go-ethereum's handler has no place for a check. The agent now reads each message itself, up to 5 MB as over HTTP, and sends no pings. `TestDeeplyNestedMessagesAreRefused` shows it.
