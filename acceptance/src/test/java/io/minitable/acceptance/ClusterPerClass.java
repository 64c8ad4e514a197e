package io.minitable.acceptance;

import org.junit.jupiter.api.extension.AfterAllCallback;
import org.junit.jupiter.api.extension.ExtensionContext;

/**
 * Ends {@link TestCluster#shared} with each test class. Which classes share a JVM differs from run to run, so none may see what
 * another has left. JUnit finds this extension as a service.
 */
public final class ClusterPerClass implements AfterAllCallback {
    @Override
    public void afterAll(ExtensionContext context) {
        TestCluster.closeShared();
    }
}
