package io.leglock.cli;

import java.util.List;

class InterruptedDrainEndToEndTest extends InterruptedMove {
  @Override
  List<Step> listSteps() {
    return List.of(
        Step.PLACEMENT_COMMITTED, Step.ARCHIVE_OPENED, Step.LEARNER_PROMOTED, Step.VOTER_REMOVED);
  }

  @Override
  void runOperation(int stepIndex) throws Exception {
    String oldNode = selectRandom(cluster.listNodes());
    String newNode = cluster.runCommand("node add --no-wait");
    cluster.startProcesses(List.of(newNode));
    String command = "node drain " + oldNode;
    runMove(command, command, listSteps().get(stepIndex), oldNode, newNode);
    stopDrainedNode(oldNode);
  }
}
