# A gateway's packets, on machines of their own

## The questions

On one machine a packet costs a few µs, and at full size about 0.1 ms. So only separate machines can say:

1. Which messages make a gateway's packets, and what does it gain when each kind is halved? What does that add to a search's wait?
2. Do bytes count, or only packets?
3. Do spare threads help or hurt?

The smallest cluster that answers them has two gateways of 4 cores, ten store replicas and twenty index machines of 1 core, and a driver.
