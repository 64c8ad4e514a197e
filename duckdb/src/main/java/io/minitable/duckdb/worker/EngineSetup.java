package io.minitable.duckdb.worker;

import io.minitable.duckdb.Engine;

/** Defines functions in a worker's engine. The worker makes one by its class's public constructor. */
public interface EngineSetup {
    void defineIn(Engine engine);
}
