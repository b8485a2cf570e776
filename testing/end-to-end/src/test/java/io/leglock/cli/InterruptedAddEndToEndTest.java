package io.leglock.cli;

class InterruptedAddEndToEndTest extends InterruptedMove {
  @Override
  void runOperation(int stepIndex) throws Exception {
    String oldNode = selectRandom(cluster.listNodes());
    runMove("node add", "node rebalance", listSteps().get(stepIndex), getNextNodeName());
    cluster.awaitService();
    cluster.runCommand("node drain " + oldNode);
    stopDrainedNode(oldNode);
  }
}
