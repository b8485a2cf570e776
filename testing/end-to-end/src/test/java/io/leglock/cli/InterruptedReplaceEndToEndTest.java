package io.leglock.cli;

class InterruptedReplaceEndToEndTest extends InterruptedMove {
  @Override
  void runOperation(int stepIndex) throws Exception {
    String oldNode = selectRandom(cluster.listNodes());
    runMove(
        "node replace " + oldNode,
        "node drain " + oldNode,
        listSteps().get(stepIndex),
        oldNode,
        getNextNodeName());
    stopDrainedNode(oldNode);
  }
}
