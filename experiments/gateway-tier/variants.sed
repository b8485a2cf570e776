# For GatewayServer.java: sed -i -f variants.sed FILE
s/MAX_THREAD_COUNT = \([0-9]*\);/MAX_THREAD_COUNT = Integer.getInteger("threadCount", \1);/
