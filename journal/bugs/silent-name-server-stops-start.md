# A server with a host name never started while the first name server was silent

**Cause.** The check of the advertised address gave the lookup and the dial 2 s together, and a dial had 1.5 s. The resolver waits 5 s for each name server, and
each attempt started at the first again. The same timeout never reached a host's second address. The TypeScript client closed a connection after 2 s, and a worker's stream after 3 s.

**Fix.** `connectTCP` serves peers, members, clients, workers and the address check. It resolves first, and then starts an attempt on the next address every 300 ms.
A longer timeout alone would cost each dial 5 s, and a command needs two dials within its 10 s. So a further lookup skips one more name server after each second, and
only its success counts. Two of three restarted nodes served after 4.0 s. The TypeScript timeouts wait for the lookup. The S3 library was left as it is, under the transfer's timeout of 2 minutes.

**Tests.** `TestSlowLookupEndsNoDialOrAddressCheck`, `TestFurtherLookupSkipsEarlierNameServers`, `TestConnectTriesEachAddress`.
