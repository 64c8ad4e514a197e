<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0" xmlns:xsi="http://www.w3.org/2001/XMLSchema-instance"
         xsi:schemaLocation="http://maven.apache.org/POM/4.0.0 https://maven.apache.org/xsd/maven-4.0.0.xsd">
  <modelVersion>4.0.0</modelVersion>

  <parent>
    <groupId>io.minitable</groupId>
    <artifactId>minitable</artifactId>
    <version>0.7.0</version>
  </parent>

  <artifactId>minitable-query</artifactId>
  <description>Runs a planned query across the cluster</description>

  <dependencies>
    <dependency>
      <groupId>io.minitable</groupId>
      <artifactId>minitable-client</artifactId>
    </dependency>
    <dependency>
      <groupId>io.minitable</groupId>
      <artifactId>minitable-vector</artifactId>
    </dependency>
    <dependency>
      <groupId>io.minitable</groupId>
      <artifactId>minitable-testing</artifactId>
    </dependency>
    <dependency>
      <groupId>io.minitable</groupId>
      <artifactId>minitable-simulation</artifactId>
      <scope>test</scope>
    </dependency>
    <dependency>
      <groupId>com.fasterxml.jackson.core</groupId>
      <artifactId>jackson-databind</artifactId>
      <scope>test</scope>
    </dependency>
  </dependencies>
</project>
