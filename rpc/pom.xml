<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0" xmlns:xsi="http://www.w3.org/2001/XMLSchema-instance"
         xsi:schemaLocation="http://maven.apache.org/POM/4.0.0 https://maven.apache.org/xsd/maven-4.0.0.xsd">
  <modelVersion>4.0.0</modelVersion>

  <parent>
    <groupId>io.minitable</groupId>
    <artifactId>minitable</artifactId>
    <version>0.7.0</version>
  </parent>

  <artifactId>minitable-rpc</artifactId>
  <description>Event loops, calls between nodes, and what a role knows of its cluster</description>

  <!-- These are the Java client's too. It logs through System.Logger, so that a program needs no logging library. -->
  <dependencies>
    <dependency>
      <groupId>io.minitable</groupId>
      <artifactId>minitable-core</artifactId>
    </dependency>
    <dependency>
      <groupId>io.minitable</groupId>
      <artifactId>minitable-protocol</artifactId>
    </dependency>
    <dependency>
      <groupId>io.netty</groupId>
      <artifactId>netty-handler</artifactId>
    </dependency>
    <dependency>
      <groupId>io.netty</groupId>
      <artifactId>netty-transport-classes-epoll</artifactId>
    </dependency>
    <dependency>
      <groupId>io.micrometer</groupId>
      <artifactId>micrometer-core</artifactId>
    </dependency>
  </dependencies>
</project>
