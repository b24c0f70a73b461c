# rs-4: a client whose segments were fragmented could not log in

State: fixed

A tester (a model) sent SSH clients without the DF bit over a route with an MTU of 1,492. None logged in, on 5e986ed4 too.

**Cause.** The gate's ingress program read a TCP header from every fragment. It dropped those of under 20 bytes, and all of IPv6. From longer ones it read payload as a header, which could exempt a segment from the queue.

**Fix.** A fragment, or a packet with an IPv6 extension header, always takes the queue, which follows the reassembly.

**Cost.** Such segments pass through the process.

**Test.** `TestGate/*/fragments`, for IPv4.
