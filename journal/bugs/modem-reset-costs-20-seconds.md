# A modem that was back after 4 s stayed unused for 20

A request on a kept connection that hears nothing for a second is also sent on a new one. That was tried once, while the modem's interface was still gone. The request then waited on the dead connection, and a lone origin address gets 20 s.

The new connection is now tried each second for as long as it can't even be made, since such a try costs nobody anything. One that is made, and doesn't win, ends the tries. [A slow origin](../look-ups-back-off.md) must not be paid with more.
