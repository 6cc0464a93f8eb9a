# The desk on 1,000 nodes

## Question

The desk's load has [never completed](scale-out.md#the-whole-desk-on-256-vcpus) on 1,000 nodes. With 30 workers on a host of 8 vCPUs, each had a thirtieth of
its memory, compiled the same code, and listed all others. One machine can show what 30 workers cost a host. It cannot show what 1,000 processes cost the
coordinators, how long blocks and results take over real links, or what the loss of a whole host does. Does the load complete if each host uses only the
workers that cover its cores, and where does its time go?

The first trial left a second question: with columns kept on their hosts, do the links still limit the runs?
