# The scaling curve on the batch path

**The question for separate machines.** With no hot venue, how does the rate grow from 3 coordinator machines to 6 and 12, and is the limit
the leaders, the gateways or the fan-in at the venues? One machine cannot answer it: 150,000 groups/s already fill its 32 cores.
